package io.tallyhouse.client;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;
import org.apache.hadoop.mapred.JobConf;

/**
 * Parquet's codecs load Hadoop's {@link JobConf}, whose initializer locks every live configuration. A virtual thread
 * keeps its carrier while it runs or awaits an initializer, so with few cores the locks' holders may never run again.
 */
public final class HadoopClasses {
    private static final Supplier<JobConf> LOADED = Suppliers.memoize(() -> new JobConf(false));

    private HadoopClasses() {}

    /** Call before a virtual thread reads or writes Parquet. Those that wait here give up their carriers. */
    public static void initialize() {
        var _ = LOADED.get();
    }
}
