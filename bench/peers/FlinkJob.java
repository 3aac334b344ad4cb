// Runs SQL statements over a file of `millrace gen --format binary`, and prints records per CPU-second.
// Usage: FlinkJob RECORDS_FILE SQL_FILE SECONDS_MAX [SETTING=VALUE...]
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.connector.datagen.source.GeneratorFunction;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.StatementSet;
import org.apache.flink.table.api.TableDescriptor;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.connector.source.SourceProvider;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.types.DataType;

public class FlinkJob implements DynamicTableSourceFactory {
  static final int RECORD_BYTES = 48;
  static final int BLOCK_RECORDS = 1024;

  static final LongAdder recordsRead = new LongAdder();
  static FileChannel file;
  static long records;
  static int readers;

  // Each reader is given a run of numbers. It takes every nth block, so that all keep pace in event time.
  static class Replay implements GeneratorFunction<Long, RowData> {
    transient ByteBuffer block;
    transient GenericRowData row;

    @Override
    public RowData map(Long number) throws IOException {
      if (number % BLOCK_RECORDS == 0) readBlock(number / BLOCK_RECORDS);
      row.setField(0, block.getLong());
      row.setField(1, TimestampData.fromEpochMillis(block.getLong() / 1000));
      for (int column = 2; column < row.getArity(); column++) {
        int value = block.getInt();
        boolean isMeasure = column == 7 || column == 8;
        row.setField(column, value < 0 ? null : isMeasure ? (Object) (long) value : (Object) value);
      }
      return row;
    }

    void readBlock(long number) throws IOException {
      if (block == null) {
        block = ByteBuffer.allocateDirect(BLOCK_RECORDS * RECORD_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        row = new GenericRowData(10);
      }
      long blocksEach = records / BLOCK_RECORDS / readers;
      file.read(block.clear(), (number % blocksEach * readers + number / blocksEach) * block.capacity());
      block.flip();
      recordsRead.add(BLOCK_RECORDS);
    }
  }

  record Source(DataType rowType) implements ScanTableSource {
    @Override
    public ScanRuntimeProvider getScanRuntimeProvider(ScanContext scan) {
      TypeInformation<RowData> type = scan.createTypeInformation(rowType);
      return SourceProvider.of(new DataGeneratorSource<>(new Replay(), records, type));
    }

    @Override
    public ChangelogMode getChangelogMode() { return ChangelogMode.insertOnly(); }

    @Override
    public DynamicTableSource copy() { return this; }

    @Override
    public String asSummaryString() { return "replay"; }
  }

  @Override
  public DynamicTableSource createDynamicTableSource(Context table) {
    return new Source(table.getPhysicalRowDataType());
  }

  @Override
  public String factoryIdentifier() { return "replay"; }

  @Override
  public Set<ConfigOption<?>> requiredOptions() { return Set.of(); }

  @Override
  public Set<ConfigOption<?>> optionalOptions() { return Set.of(); }

  record Sample(double seconds, double cpuSeconds, long records) {
    static Sample now() {
      var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
      return new Sample(System.nanoTime() / 1e9, system.getProcessCpuTime() / 1e9, recordsRead.sum());
    }
  }

  // The rows of a SELECT are thrown away.
  static StatementSet plan(Configuration settings, String script) {
    var tables = TableEnvironment.create(EnvironmentSettings.newInstance().withConfiguration(settings).build());
    StatementSet job = tables.createStatementSet();
    for (String statement : script.split(";\n")) {
      if (statement.startsWith("SELECT")) {
        job.addInsert(TableDescriptor.forConnector("blackhole").build(), tables.sqlQuery(statement));
      } else if (statement.startsWith("INSERT")) {
        job.addInsertSql(statement);
      } else {
        tables.executeSql(statement);
      }
    }
    return job;
  }

  // Planning, the first fifth of the run and the windows that the end of input flushes are not counted.
  static void measure(StatementSet job, int secondsMax) throws Exception {
    var result = job.execute().getJobClient().orElseThrow().getJobExecutionResult();
    while (recordsRead.sum() == 0 && !result.isDone()) Thread.sleep(10);
    Sample first = Sample.now();
    Sample warm = first;
    Sample last = first;
    while (!result.isDone() && last.records < records && last.seconds - first.seconds < secondsMax) {
      Thread.sleep(10);
      last = Sample.now();
      if (last.records < records / 5 && last.seconds - first.seconds < secondsMax / 5.0) warm = last;
    }
    if (result.isDone()) result.get();
    double rate = (last.records - warm.records) / (last.cpuSeconds - warm.cpuSeconds);
    System.out.println(String.format("{\"records\": %d, \"records_per_cpu_second\": %.0f}", last.records, rate));
  }

  public static void main(String[] arguments) {
    try {
      Configuration settings = new Configuration();
      for (int i = 3; i < arguments.length; i++) {
        String[] setting = arguments[i].split("=", 2);
        settings.setString(setting[0], setting[1]);
      }
      readers = Integer.parseInt(settings.getString("parallelism.default", "1"));
      file = FileChannel.open(Path.of(arguments[0]));
      records = file.size() / RECORD_BYTES / (BLOCK_RECORDS * readers) * (BLOCK_RECORDS * readers);
      measure(plan(settings, Files.readString(Path.of(arguments[1]))), Integer.parseInt(arguments[2]));
      Runtime.getRuntime().halt(0);
    } catch (Exception failure) {
      failure.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
  }
}
