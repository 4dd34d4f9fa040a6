package io.tallyhouse.data.parquet;

import static org.apache.parquet.format.PageHeader._Fields.DATA_PAGE_HEADER;
import static org.apache.parquet.format.PageHeader._Fields.DATA_PAGE_HEADER_V2;
import static org.apache.parquet.format.PageHeader._Fields.DICTIONARY_PAGE_HEADER;

import io.tallyhouse.data.thrift.Elements;
import io.tallyhouse.data.thrift.ThriftStruct;
import java.util.Arrays;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;

/** Sets of a page's type and encoding together, as the bits of a number. Data pages have the lowest. */
final class PageKinds {
    private static final int BITS_PER_TYPE = Long.SIZE / 3;
    private static final long DATA_PAGES = (1L << BITS_PER_TYPE) - 1;
    private static final long BY_DICTIONARY = ofData(Encoding.PLAIN_DICTIONARY, Encoding.RLE_DICTIONARY);
    private static final long PLAIN = ofData(Encoding.PLAIN)
            | BY_DICTIONARY
            | DATA_PAGES << (BITS_PER_TYPE * PageType.DICTIONARY_PAGE.getValue());

    private PageKinds() {}

    static long of(ThriftStruct page) {
        return of(page.number(PageHeader._Fields.TYPE), encoding(page));
    }

    private static long encoding(ThriftStruct page) {
        return switch (type(page)) {
            case DATA_PAGE -> page.required(DATA_PAGE_HEADER).number(DataPageHeader._Fields.ENCODING);
            case DATA_PAGE_V2 -> page.required(DATA_PAGE_HEADER_V2).number(DataPageHeaderV2._Fields.ENCODING);
            case DICTIONARY_PAGE -> page.required(DICTIONARY_PAGE_HEADER).number(DictionaryPageHeader._Fields.ENCODING);
            case INDEX_PAGE -> Encoding.PLAIN.getValue();
        };
    }

    static long ofData(Encoding... encodings) {
        return Arrays.stream(encodings)
                .mapToLong(encoding -> 1L << encoding.getValue())
                .reduce(0, (one, other) -> one | other);
    }

    /** The encodings that a chunk lists, as if all were of data pages. */
    static long listedIn(ThriftStruct chunk) {
        Elements encodings = chunk.list(ColumnMetaData._Fields.ENCODINGS);
        long kinds = 0;
        for (int position = 0; position < encodings.size(); position++) {
            kinds |= 1L << encodings.number(position);
        }
        return kinds;
    }

    static long values(ThriftStruct page) {
        return switch (type(page)) {
            case DATA_PAGE -> page.required(DATA_PAGE_HEADER).number(DataPageHeader._Fields.NUM_VALUES);
            case DATA_PAGE_V2 -> page.required(DATA_PAGE_HEADER_V2).number(DataPageHeaderV2._Fields.NUM_VALUES);
            case DICTIONARY_PAGE, INDEX_PAGE -> 0;
        };
    }

    /** Whether all are dictionaries, or hold plain values or a dictionary's. */
    static boolean arePlain(long kinds) {
        return (kinds & ~PLAIN) == 0;
    }

    /** Java skips a row group by its dictionary if a chunk's lists say that every page uses that. */
    static boolean areListed(long kinds, ThriftStruct chunk) {
        Elements counts = chunk.list(ColumnMetaData._Fields.ENCODING_STATS);
        long counted = 0;
        for (int position = 0; position < counts.size(); position++) {
            counted |= counted(counts.struct(position));
        }
        return (kinds & DATA_PAGES & ~listedIn(chunk)) == 0
                && (!chunk.has(ColumnMetaData._Fields.ENCODING_STATS) || counted == kinds);
    }

    /** Whether a reader may take the chunk's dictionary for all its values. */
    static boolean mayShowWholeDictionary(ThriftStruct chunk) {
        long listed = listedIn(chunk);
        return (listed & BY_DICTIONARY) != 0
                && (chunk.has(ColumnMetaData._Fields.ENCODING_STATS) || (listed & ofData(Encoding.PLAIN)) == 0);
    }

    /** A reader that is told of no other encoding looks for a value only in the dictionary. */
    static boolean isCounted(ThriftStruct dataPage, ThriftStruct chunk) {
        long kind = of(dataPage);
        if ((kind & BY_DICTIONARY) != 0) {
            return true;
        }
        Elements counts = chunk.list(ColumnMetaData._Fields.ENCODING_STATS);
        boolean isCounted = !chunk.has(ColumnMetaData._Fields.ENCODING_STATS);
        for (int position = 0; !isCounted && position < counts.size(); position++) {
            ThriftStruct count = counts.struct(position);
            isCounted = counted(count) == kind && count.number(PageEncodingStats._Fields.COUNT) > 0;
        }
        return isCounted && (kind & listedIn(chunk)) != 0;
    }

    private static long counted(ThriftStruct count) {
        return of(count.number(PageEncodingStats._Fields.PAGE_TYPE), count.number(PageEncodingStats._Fields.ENCODING));
    }

    /** Arrow lists pages of both versions as the first. */
    private static long of(long type, long encoding) {
        return 1L << ((type == PageType.DATA_PAGE_V2.getValue() ? 0 : type * BITS_PER_TYPE) + encoding);
    }

    static PageType type(ThriftStruct page) {
        return PageType.findByValue((int) page.number(PageHeader._Fields.TYPE));
    }
}
