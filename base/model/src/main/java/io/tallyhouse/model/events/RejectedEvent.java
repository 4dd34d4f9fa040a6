package io.tallyhouse.model.events;

/**
 * An event that was left out of its post.
 *
 * @param line on which it starts, from 1
 * @param index among the post's events, from 0, since an array may have them all on one line
 */
public record RejectedEvent(long line, long index, String message) {}
