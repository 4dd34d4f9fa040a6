package io.tallyhouse.client.http;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Which servers' certificates a client accepts. It always checks that a certificate names the host. */
public final class Trust {
    private Trust() {}

    /** Those of the authorities that the JDK trusts. */
    public static SSLContext standard() {
        try {
            return SSLContext.getDefault();
        } catch (GeneralSecurityException unusable) {
            throw new IllegalStateException("the JDK's TLS settings are unusable", unusable);
        }
    }

    /** Only those of the authorities in a PEM file, if one is given. */
    public static SSLContext of(Optional<Path> authorities) throws IOException {
        return authorities.isPresent() ? only(authorities.get()) : standard();
    }

    public static SSLContext only(Path authorities) throws IOException {
        try (InputStream pem = Files.newInputStream(authorities)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate authority : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                store.setCertificateEntry(Integer.toString(store.size()), authority);
            }
            if (store.size() == 0) {
                throw new IOException(authorities + " holds no certificate");
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException malformed) {
            throw new IOException(authorities + " is not a PEM file of certificates", malformed);
        }
    }
}
