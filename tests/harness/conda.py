"""The programs that Debian lacks. `.ci/run` installs them from conda-forge."""

import os
import shutil
from pathlib import Path

from .cluster import ROOT

_PROGRAMS = Path(os.environ.get("MILLRACE_MINIO", ROOT / "build/minio/bin/minio")).parent
MINIO = shutil.which(_PROGRAMS / "minio")
PYTHON = shutil.which(_PROGRAMS / "python")  # It has pyarrow, DuckDB and Polars.
# ADBC's driver needs an older Python than those.
ADBC_PYTHON = shutil.which(os.environ.get("MILLRACE_ADBC_PYTHON", str(ROOT / "build/adbc/bin/python")))
