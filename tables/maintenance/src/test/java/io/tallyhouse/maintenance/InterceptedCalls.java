package io.tallyhouse.maintenance;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Lets a test act between a job's calls to the real catalog and store. Events read "before put" and "after put". */
public final class InterceptedCalls {
    private final List<Consumer<String>> listeners = new CopyOnWriteArrayList<>();

    public <T> T watch(Class<T> type, T real) {
        return Reflection.newProxy(type, (proxy, method, arguments) -> {
            announce("before " + method.getName());
            Object result;
            try {
                // Reading many objects then shows as the read of each, between which a test can act.
                result = List.of("readAll", "readWhole").contains(method.getName())
                        ? InvocationHandler.invokeDefault(proxy, method, arguments)
                        : method.invoke(real, arguments);
            } catch (InvocationTargetException thrown) {
                throw thrown.getCause();
            }
            announce("after " + method.getName());
            return result;
        });
    }

    public void onAny(Consumer<String> listener) {
        listeners.add(listener);
    }

    public void on(String event, Runnable action) {
        onAny(happened -> {
            if (happened.equals(event)) {
                action.run();
            }
        });
    }

    /** Returns whether it has happened yet. */
    public AtomicBoolean once(String event, Runnable action) {
        AtomicBoolean happened = new AtomicBoolean();
        on(event, () -> {
            if (!happened.getAndSet(true)) {
                action.run();
            }
        });
        return happened;
    }

    public AtomicInteger count(String event) {
        AtomicInteger count = new AtomicInteger();
        on(event, count::incrementAndGet);
        return count;
    }

    public void clear() {
        listeners.clear();
    }

    /** One listener runs at a time, whichever thread made the call. */
    private synchronized void announce(String event) {
        listeners.forEach(listener -> listener.accept(event));
    }
}
