package io.tallyhouse.torture.history;

/** From before a request was sent until after its answer came, on the one clock that all clients share. */
public record Span(long beginUs, long endUs) {
    public boolean isBefore(Span later) {
        return endUs < later.beginUs;
    }

    public Span through(Span later) {
        return new Span(beginUs, later.endUs);
    }
}
