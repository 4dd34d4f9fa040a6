package io.tallyhouse.model;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.concurrent.Semaphore;

/** A node's places for work that takes much memory. A tenant gets at most half of them, and waits for those first. */
public final class LargeWork {
    private final Semaphore ofNode;
    private final LoadingCache<Integer, Semaphore> ofTenants;

    public LargeWork(int places) {
        this.ofNode = new Semaphore(places, true);
        this.ofTenants = Caffeine.newBuilder().weakValues().build(_ -> new Semaphore(places / 2, true));
    }

    /** For work that does not know yet whether it is large. */
    public Place placeFor(int tenant) {
        return new Place(ofTenants.get(tenant));
    }

    public final class Place implements AutoCloseable {
        private final Semaphore ofTenant;
        private boolean isTaken;

        private Place(Semaphore ofTenant) {
            this.ofTenant = ofTenant;
        }

        public boolean isTaken() {
            return isTaken;
        }

        /** Waits for it, unless it is already taken. */
        public void take() {
            if (!isTaken) {
                ofTenant.acquireUninterruptibly();
                ofNode.acquireUninterruptibly();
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
                ofNode.release();
                ofTenant.release();
            }
        }
    }
}
