package io.tallyhouse.simulation;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The project's classes loaded a second time, some of them from other directories. Libraries are shared. */
final class Reloaded extends URLClassLoader {
    static final String CLASS_PATH = System.getProperty("java.class.path");

    Reloaded(List<Path> preferred) throws IOException {
        super(new URL[0], Reloaded.class.getClassLoader());
        for (Path entry : Stream.concat(
                        preferred.stream(),
                        Stream.of(CLASS_PATH.split(File.pathSeparator)).map(Path::of))
                .toList()) {
            addURL(entry.toUri().toURL());
        }
    }

    /** The seed's {@link Outcome}, as text. */
    String run(long seed) throws ReflectiveOperationException {
        Consumer<String> noTrace = _ -> {};
        return loadClass(Simulation.class.getName())
                .getMethod("run", long.class, Consumer.class)
                .invoke(null, seed, noTrace)
                .toString();
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("io.tallyhouse.")) {
            return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            return loaded == null ? findClass(name) : loaded;
        }
    }
}
