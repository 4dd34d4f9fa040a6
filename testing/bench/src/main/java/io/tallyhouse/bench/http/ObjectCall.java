package io.tallyhouse.bench.http;

import com.google.common.hash.Hashing;
import io.netty.buffer.ByteBuf;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.client.storage.StorageKeys;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** A signed request to any S3 front, to be sent once. Signing is slow, so do not make one on a driver's thread. */
public record ObjectCall(URI front, ByteBuf request) {
    public static ObjectCall put(StorageKeys keys, String location, byte[] content) {
        return put(anyFront(keys), keys, location, content);
    }

    public static ObjectCall put(URI front, StorageKeys keys, String location, byte[] content) {
        return signed(
                front,
                keys,
                "PUT",
                location,
                Storage.checksumHeader(Hashing.crc32c().hashBytes(content)),
                content);
    }

    public static ObjectCall get(StorageKeys keys, String location) {
        return signed(anyFront(keys), keys, "GET", location, Map.of(), new byte[0]);
    }

    public CompletableFuture<Reply> send(Driver driver, String tenant) {
        return driver.sendToStore(front, tenant, () -> request);
    }

    private static URI anyFront(StorageKeys keys) {
        return keys.endpoints()
                .get(ThreadLocalRandom.current().nextInt(keys.endpoints().size()));
    }

    private static ObjectCall signed(
            URI front, StorageKeys keys, String method, String location, Map<String, String> headers, byte[] content) {
        String path = location.substring("s3:/".length());
        RawRequest request = new RawRequest(method, path);
        keys.sign(method, URI.create(front + path), headers)
                .forEach((name, values) -> request.header(name, values.getFirst()));
        return new ObjectCall(front, request.body(content));
    }
}
