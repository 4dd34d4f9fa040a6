package io.tallyhouse.catalog.machine.split;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.protocol.Shares;
import io.tallyhouse.catalog.protocol.tables.Share;
import io.tallyhouse.replication.Rows;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** The rows without those of the tables that the shard has given away, so that no walk or queue comes upon those. */
record OwnedRows(Share share, Rows rows) implements Rows {
    @Override
    public byte @Nullable [] get(byte[] key) {
        return hiddenUntil(key) == null ? rows.get(key) : null;
    }

    @Override
    public <T extends MessageLite> @Nullable T get(byte[] key, Parser<T> parser) {
        return hiddenUntil(key) == null ? rows.get(key, parser) : null;
    }

    @Override
    public Cursor scan(byte[] from, byte[] to) {
        return new Skipping(this, rows.scan(from, to)).settled();
    }

    /** Null if the row is shown. */
    private byte @Nullable [] hiddenUntil(byte[] key) {
        if (RowOwner.of(key) instanceof RowOwner.OneTable(int hash, byte[] end)) {
            return Shares.owns(share, hash) ? null : end;
        }
        OptionalInt pointedTo = DerivedRows.hashIn(key);
        return pointedTo.isEmpty() || Shares.owns(share, pointedTo.getAsInt()) ? null : Key.after(key);
    }

    private record Skipping(OwnedRows owned, Cursor all) implements Cursor {
        @Override
        public boolean valid() {
            return all.valid();
        }

        @Override
        public byte[] key() {
            return all.key();
        }

        @Override
        public byte[] value() {
            return all.value();
        }

        @Override
        public void next() {
            all.next();
            settled();
        }

        @Override
        public void seek(byte[] key) {
            all.seek(key);
            settled();
        }

        @Override
        public void close() {
            all.close();
        }

        private Cursor settled() {
            while (all.valid()) {
                byte[] shownAgain = owned.hiddenUntil(all.key());
                if (shownAgain == null) {
                    break;
                }
                all.seek(shownAgain);
            }
            return this;
        }
    }
}
