#!/usr/bin/env bash
# Usage: bundle.sh PROGRAM DIRECTORY
#
# Copies the program with every library that it loads, except glibc's own. Those cannot be
# moved, since they must match the machine's loader and name services.
set -euo pipefail
program=$1
root=$2

rm -rf "$root"
mkdir -p "$root/lib"
ldd "$program" | grep -oE '/[^ ]+' | grep -vE '/(ld-linux[^/]*|lib(c|m|dl|rt|pthread|resolv))\.so' |
  xargs cp --dereference --target-directory "$root/lib" "$program"

cat >"$root/millrace" <<'EOF'
#!/bin/sh
root=$(dirname "$(readlink -f "$0")")
# This OpenSSL looks for the system's authorities where Debian keeps them.
for authorities in /etc/pki/tls/certs/ca-bundle.crt /etc/ssl/ca-bundle.pem /etc/ssl/certs/ca-certificates.crt; do
  [ -d /usr/lib/ssl/certs ] || [ ! -f "$authorities" ] || export SSL_CERT_FILE="${SSL_CERT_FILE:-$authorities}"
done
LD_LIBRARY_PATH="$root/lib" exec "$root/lib/millrace" "$@"
EOF
chmod +x "$root/millrace"
