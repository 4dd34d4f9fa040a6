package io.tallyhouse.query.engine.child;

import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.complex.ListVector;

/** DuckDB leaves whatever its memory held in the slot of a null, and in the one offset of an empty vector. */
final class UnusedSlots {
    private UnusedSlots() {}

    static void zero(FieldVector vector) {
        if (vector instanceof BaseFixedWidthVector fixed && fixed.getNullCount() > 0) {
            long width = fixed.getTypeWidth();
            for (int row = 0; row < fixed.getValueCount(); row++) {
                if (fixed.isNull(row)) {
                    fixed.getDataBuffer().setZero(row * width, width);
                }
            }
        }
        boolean hasOffsets = vector instanceof BaseVariableWidthVector || vector instanceof ListVector;
        if (hasOffsets
                && vector.getValueCount() == 0
                && vector.getOffsetBuffer().capacity() >= Integer.BYTES) {
            vector.getOffsetBuffer().setInt(0, 0);
        }
        vector.getChildrenFromFields().forEach(UnusedSlots::zero);
    }
}
