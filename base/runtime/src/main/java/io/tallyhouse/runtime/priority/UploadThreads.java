package io.tallyhouse.runtime.priority;

import io.tallyhouse.runtime.Scheduling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The threads that carry uploads. While long work yields, they rank between it and commits, so that a burst of uploads
 * waits for cores in place of the commits which follow it. See journal/design/commits-first.md.
 */
final class UploadThreads {
    /** A third of a usual thread's share, which is ample even where a process may not take its priority back. */
    private static final int NICENESS = 5;

    private record Member(Thread thread, long id, int usualNiceness) {}

    private final List<Member> members = new CopyOnWriteArrayList<>();

    /** Only for a platform thread. On other systems than Linux it does nothing. */
    void addThisThread() {
        try {
            Path own = Files.readSymbolicLink(Path.of("/proc/thread-self"));
            long id = Long.parseLong(own.getFileName().toString());
            Scheduling.nicenessOf(id).ifPresent(usual -> members.add(new Member(Thread.currentThread(), id, usual)));
        } catch (IOException notLinux) {
            // It keeps the usual priority.
        }
    }

    void follow(boolean yields) {
        // The id of one that has ended may be another program's by now.
        members.removeIf(member -> !member.thread.isAlive());
        for (Member member : members) {
            Scheduling.setNiceness(member.id, yields ? Math.max(NICENESS, member.usualNiceness) : member.usualNiceness);
        }
    }
}
