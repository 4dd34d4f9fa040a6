package io.tallyhouse.ingest.rows;

import io.tallyhouse.ingest.text.Value;
import java.time.DateTimeException;
import java.util.regex.Pattern;

/** What one value suggests about the type of a new column. A string of JSON suggests less than a cell, which has no type. */
enum ValueShape {
    BOOLEAN,
    NUMBER,
    /** Such as {@code +49} or {@code nan}: a number only beside others. */
    NUMBER_OR_TEXT,
    /** Such as {@code $9.99} or {@code 1,200}. */
    UNREADABLE_NUMBER,
    DATE,
    LOCAL_TIME,
    INSTANT,
    /** Such as {@code 01/02/2027}. */
    UNREADABLE_TIME,
    /** Such as {@code n/a}: it says nothing of the values around it. */
    PLACEHOLDER,
    TEXT;

    private static final Pattern NUMERAL = Pattern.compile("[-+]?(\\d++\\.?\\d*+|\\.\\d++)([eE][-+]?\\d++)?");
    private static final Pattern DIALLING_CODE = Pattern.compile("\\+\\d+");

    static ValueShape of(Value value, Scalars scalars) {
        return switch (value.kind()) {
            case BOOLEAN -> BOOLEAN;
            case NUMBER -> NUMBER;
            case OBJECT, ARRAY -> TEXT;
            case STRING -> Scalars.notFinite(value).isPresent() ? NUMBER_OR_TEXT : timeOrText(value.text(), scalars);
            case CELL -> ofCell(value, scalars);
        };
    }

    private static ValueShape ofCell(Value value, Scalars scalars) {
        String cell = scalars.plain(value);
        if (isNumeral(cell) || Scalars.NOT_FINITE.contains(cell)) {
            if (!scalars.knowsMarks(cell)) {
                return UNREADABLE_NUMBER;
            }
            return cell.startsWith("+") && DIALLING_CODE.matcher(cell).matches() ? NUMBER_OR_TEXT : NUMBER;
        }
        if (cell.equalsIgnoreCase("true") || cell.equalsIgnoreCase("false")) {
            return BOOLEAN;
        }
        if (Scalars.hasComma(cell) && scalars.knowsMarks(cell) && isNumeral(cell.replace(',', '.'))) {
            return NUMBER;
        }
        if (scalars.isAmbiguous(cell) || (CellForms.isFormattedNumber(cell) && !Scalars.isCode(cell))) {
            return UNREADABLE_NUMBER;
        }
        if (Scalars.notFinite(value).isPresent()) {
            return NUMBER_OR_TEXT;
        }
        return CellForms.isPlaceholder(cell) ? PLACEHOLDER : timeOrText(cell, scalars);
    }

    private static boolean isNumeral(String text) {
        return Numbers.isPlain(text) || (NUMERAL.matcher(text).matches() && !Scalars.isCode(text));
    }

    private static ValueShape timeOrText(String text, Scalars scalars) {
        try {
            return Moment.find(text, scalars.options().dayFirst())
                    .map(moment -> moment.time() == null ? DATE : moment.offset() == null ? LOCAL_TIME : INSTANT)
                    .orElseGet(() -> unread(text));
        } catch (DateTimeException noSuchTime) {
            return unread(text);
        }
    }

    private static ValueShape unread(String text) {
        return Moment.isAmbiguous(text) ? UNREADABLE_TIME : TEXT;
    }
}
