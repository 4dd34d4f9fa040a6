package io.tallyhouse.runtime;

/** A node's {@link FairSlots} for work that takes much memory. A tenant gets at most half of them. */
public final class LargeWork {
    private final FairSlots places;

    public LargeWork(int count) {
        this.places = new FairSlots(count, count / 2);
    }

    /** For work that does not know yet whether it is large. */
    public Place placeFor(int tenant) {
        return new Place(tenant);
    }

    public final class Place implements AutoCloseable {
        private final int tenant;
        private boolean isTaken;

        private Place(int tenant) {
            this.tenant = tenant;
        }

        public boolean isTaken() {
            return isTaken;
        }

        /** Takes it only if that needs no wait. */
        public boolean tryTake() {
            isTaken = isTaken || places.tryTake(tenant);
            return isTaken;
        }

        /** Waits for it, unless it is already taken. */
        public void take() {
            if (!isTaken) {
                places.take(tenant).join();
                isTaken = true;
            }
        }

        @Override
        public void close() {
            release();
        }

        public void release() {
            if (isTaken) {
                isTaken = false;
                places.giveBack(tenant);
            }
        }
    }
}
