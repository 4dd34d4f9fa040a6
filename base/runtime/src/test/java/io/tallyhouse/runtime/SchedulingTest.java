package io.tallyhouse.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class SchedulingTest {
    @Test
    void onlyBackgroundMakesAThreadNicerAndNothingTakesThatBack()
            throws IOException, InterruptedException, ExecutionException {
        int before = niceness();
        FutureTask<List<Integer>> seen = new FutureTask<>(() -> List.of(
                nicenessAfter(Scheduling.PROMPT),
                nicenessAfter(Scheduling.BACKGROUND),
                nicenessAfter(Scheduling.PATIENT)));
        new Thread(seen).start();

        assertThat(seen.get()).containsExactly(before, Math.max(10, before), Math.max(10, before));
        assertThat(niceness()).as("other threads").isEqualTo(before);
    }

    @Test
    void aThreadGoesFirstWhereThatIsAllowedButNotThoseThatItStarts()
            throws IOException, InterruptedException, ExecutionException {
        int before = niceness();
        Process probe = new ProcessBuilder("nice", "-n", "-5", "nice").start();
        int allowed = Integer.parseInt(probe.inputReader().readLine());
        FutureTask<Integer> ofChild = new FutureTask<>(SchedulingTest::niceness);
        FutureTask<Integer> own = new FutureTask<>(() -> {
            Scheduling.goFirst();
            new Thread(ofChild).start();
            return niceness();
        });
        new Thread(own).start();

        assertThat(own.get()).isEqualTo(before == 0 && allowed == -5 ? -5 : before);
        assertThat(ofChild.get()).isEqualTo(before);
    }

    private static int nicenessAfter(Scheduling scheduling) throws IOException {
        assertThat(scheduling.applyToThisThread()).isTrue();
        return niceness();
    }

    private static int niceness() throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(Splitter.on(' ')
                .splitToList(stat.substring(stat.lastIndexOf(')')))
                .get(17));
    }
}
