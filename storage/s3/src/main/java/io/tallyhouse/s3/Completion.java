package io.tallyhouse.s3;

import com.google.common.io.BaseEncoding;
import io.tallyhouse.s3.payload.ChecksumAlgorithm;
import io.tallyhouse.s3.payload.DeclaredChecksum;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What a CompleteMultipartUpload asks for.
 *
 * @param checksums of the whole object's bytes
 */
record Completion(String key, List<Part> parts, List<DeclaredChecksum> checksums) {
    record Part(String key, long size, List<DeclaredChecksum> checksums) {}

    static Completion read(Call call, Upload upload) throws IOException {
        InputStream body = call.payload(List.of(), XmlRecords.MAX_BYTES).content();
        List<Part> parts = new ArrayList<>();
        int previousNumber = 0;
        for (Map<String, String> fields : XmlRecords.read(body, "CompleteMultipartUpload", "Part", Upload.MAX_PARTS)
                .records()) {
            int number = Upload.partNumber(XmlRecords.required(fields, "PartNumber"));
            if (number <= previousNumber) {
                throw S3Error.INVALID_PART_ORDER.because("parts must be listed in ascending order");
            }
            previousNumber = number;
            PartTag tag = PartTag.parse(XmlRecords.required(fields, "ETag"));
            List<DeclaredChecksum> checksums = new ArrayList<>(DeclaredChecksum.among(fields.entrySet(), "checksum"));
            checksums.add(
                    DeclaredChecksum.of(ChecksumAlgorithm.SHA256, tag.sha256().asBytes()));
            parts.add(new Part(upload.partKey(number, tag.attempt()), tag.size(), checksums));
        }
        if (parts.isEmpty()) {
            throw S3Error.MALFORMED_XML.because("an upload needs at least one part");
        }
        Completion completion = new Completion(upload.key(), parts, wholeObjectChecksums(call, parts));
        String declaredSize = call.exchange().header("x-amz-mp-object-size");
        if (declaredSize != null && !declaredSize.equals(Long.toString(completion.size()))) {
            throw S3Error.INVALID_REQUEST.because("the parts do not add up to x-amz-mp-object-size");
        }
        return completion;
    }

    long size() {
        return parts.stream().mapToLong(Part::size).sum();
    }

    /** A composite checksum sums the parts' checksums, so it is verified here; theirs are, as they are read. */
    private static List<DeclaredChecksum> wholeObjectChecksums(Call call, List<Part> parts) {
        boolean composite = "COMPOSITE".equals(call.exchange().header("x-amz-checksum-type"));
        String suffix = "-" + parts.size();
        List<DeclaredChecksum> whole = new ArrayList<>();
        for (DeclaredChecksum declared : call.checksumHeaders()) {
            String value = declared.base64().get();
            if (composite || value.endsWith(suffix)) {
                new DeclaredChecksum(declared.algorithm(), () -> value.replace(suffix, ""))
                        .verify(compose(declared.algorithm(), parts));
            } else {
                whole.add(declared);
            }
        }
        return whole;
    }

    private static byte[] compose(ChecksumAlgorithm algorithm, List<Part> parts) {
        ChecksumAlgorithm.Running sum = algorithm.start();
        for (Part part : parts) {
            byte[] value = part.checksums().stream()
                    .filter(checksum -> checksum.algorithm() == algorithm)
                    .map(checksum -> checksum.base64().get())
                    .filter(BaseEncoding.base64()::canDecode)
                    .map(BaseEncoding.base64()::decode)
                    .findFirst()
                    .orElseThrow(() -> S3Error.INVALID_PART.because("a part has no " + algorithm + " checksum"));
            sum.update(value, 0, value.length);
        }
        return sum.finish();
    }
}
