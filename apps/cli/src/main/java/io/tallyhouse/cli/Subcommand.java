package io.tallyhouse.cli;

import java.util.concurrent.Callable;

/** A picocli command that {@link Main} finds through {@link java.util.ServiceLoader}. It returns the exit code. */
public interface Subcommand extends Callable<Integer> {}
