package io.tallyhouse.maintenance.audit;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one part of an audit looked at and found.
 *
 * @param unsweptObjects uploaded and not committed, but too young to count as leaked
 * @param problems the first of {@code problemCount}
 * @param nextPageToken null on the last page
 */
@JsonNaming(PropertyNamingStrategies.KebabCaseStrategy.class)
public record AuditPage(
        long tables,
        long snapshots,
        long objects,
        long unsweptObjects,
        long problemCount,
        List<Problem> problems,
        @Nullable String nextPageToken) {
    public AuditPage {
        problems = List.copyOf(problems);
    }
}
