package obligo.flink;

import java.nio.file.Path;
import java.time.Duration;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.ExecutionOptions;
import org.apache.flink.configuration.PipelineOptions;
import org.apache.flink.configuration.RestartStrategyOptions;
import org.apache.flink.configuration.StateBackendOptions;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.ParameterTool;

/** Runs the job, with Flink's job manager and task manager both in this process. */
public final class HoldJob {
  private HoldJob() {}

  public static void main(String[] arguments) throws Exception {
    ParameterTool options = ParameterTool.fromArgs(arguments);
    var flink =
        StreamExecutionEnvironment.createLocalEnvironment(
            options.getInt("parallelism"), configuration(options));
    flink
        .fromSource(
            new Forwarders(options.getInt("forwarders"), options.getInt("nodes")),
            WatermarkStrategy.noWatermarks(), // The source makes its own, from the seals.
            "forwarders",
            Step.TYPE)
        .keyBy(Step::id, PaymentId.TYPE)
        .process(new HoldRule(), TypeInformation.of(Verdict.class))
        .sinkTo(new Subscriber(options.getInt("subscriber")));
    flink.execute("hold_settled");
  }

  private static Configuration configuration(ParameterTool options) {
    Path checkpoints = Path.of(options.getRequired("checkpoints"));
    return new Configuration()
        .set(PipelineOptions.GENERIC_TYPES, false) // Fails rather than fall back on Kryo.
        .set(PipelineOptions.OBJECT_REUSE, true)
        .set(PipelineOptions.AUTO_WATERMARK_INTERVAL, Duration.ZERO)
        .set(ExecutionOptions.BUFFER_TIMEOUT, Duration.ofMillis(options.getInt("buffer-ms")))
        .set(StateBackendOptions.STATE_BACKEND, "hashmap")
        .set(CheckpointingOptions.CHECKPOINTING_INTERVAL, Duration.ofSeconds(10))
        .set(CheckpointingOptions.CHECKPOINTS_DIRECTORY, checkpoints.toUri().toString())
        .set(RestartStrategyOptions.RESTART_STRATEGY, "none");
  }
}
