package io.tallyhouse.admission;

import io.tallyhouse.runtime.Setting;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The switch for admission, and the default of each {@link Limit}. */
public final class AdmissionSettings {
    static final Setting<Boolean> ENABLED =
            Setting.flag("admission.enabled", true, "Tenants' limits and fair queues. Turn off only to compare");

    public static final List<Setting<?>> ALL = Stream.<Setting<?>>concat(
                    Stream.of(ENABLED), Arrays.stream(Limit.values()).map(Limit::setting))
            .toList();

    /** Earlier releases had these. A node now sizes its queues by itself. */
    public static final Pattern REMOVED = Pattern.compile("admission\\.(.*slots|.*-percent)");

    private AdmissionSettings() {}
}
