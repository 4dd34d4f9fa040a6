package io.tallyhouse.query.engine.write;

import java.util.List;
import java.util.stream.Stream;

/** The 32-bit hash of Iceberg's bucket transform as SQL macros, over bytes in hexadecimal. DuckDB does not have it. */
final class Murmur3 {
    static final List<String> MACROS = Stream.of(
                    "little_endian(x) AS x[15:16] || x[13:14] || x[11:12] || x[9:10] || x[7:8] || x[5:6] || x[3:4] || x[1:2]",
                    "murmur3_word(x) AS CAST('0x' || x[7:8] || x[5:6] || x[3:4] || x[1:2] AS UBIGINT)",
                    "murmur3_times(x, y) AS x * CAST(y AS UBIGINT) % 4294967296::UBIGINT",
                    "murmur3_rotate(x, bits) AS murmur3_times(x, 1 << bits) + (x >> CAST(32 - bits AS UBIGINT))",
                    "murmur3_scramble(x) AS murmur3_times(murmur3_rotate(murmur3_times(murmur3_word(x), 3432918353), 15), 461845907)",
                    "murmur3_fold(x, bits) AS [xor(y, y >> CAST(bits AS UBIGINT)) FOR y IN [x]][1]",
                    """
                    murmur3_blocks(x) AS list_reduce(
                        [murmur3_scramble(block) FOR block IN regexp_extract_all(x, '.{8}')],
                        lambda so_far, next: (murmur3_rotate(xor(so_far, next), 13) * 5 + 3864292196::UBIGINT) % 4294967296::UBIGINT,
                        0::UBIGINT)""",
                    """
                    murmur3(bytes) AS [
                        murmur3_fold(murmur3_times(murmur3_fold(murmur3_times(murmur3_fold(
                            xor(xor(murmur3_blocks(x), murmur3_scramble(rpad(right(x, len(x) % 8), 8, '0'))), CAST(len(x) // 2 AS UBIGINT)),
                            16), 2246822507), 13), 3266489909), 16)
                        FOR x IN [bytes]][1]""")
            .map(macro -> "CREATE OR REPLACE TEMP MACRO " + macro)
            .toList();

    private Murmur3() {}
}
