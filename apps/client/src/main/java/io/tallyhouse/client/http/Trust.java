package io.tallyhouse.client.http;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.security.NoSuchAlgorithmException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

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
        try {
            return trusting(manager(Files.readAllBytes(authorities)));
        } catch (GeneralSecurityException malformed) {
            throw new IOException(authorities + " is not a PEM file of certificates", malformed);
        }
    }

    /** Only those of the authorities in a PEM text, which is asked for at each new connection. */
    public static SSLContext following(Supplier<byte[]> authorities) {
        return trusting(new X509TrustManager() {
            @Override
            public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
                manager(authorities.get()).checkServerTrusted(chain, authType);
            }

            @Override
            public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
                throw new CertificateException("only servers are trusted");
            }

            @Override
            public X509Certificate[] getAcceptedIssuers() {
                return new X509Certificate[0];
            }
        });
    }

    private static X509TrustManager manager(byte[] pem) throws CertificateException {
        try {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate authority :
                    CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(pem))) {
                store.setCertificateEntry(Integer.toString(store.size()), authority);
            }
            if (store.size() == 0) {
                throw new CertificateException("it holds no certificate");
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            return (X509TrustManager) trust.getTrustManagers()[0];
        } catch (IOException | KeyStoreException | NoSuchAlgorithmException unusable) {
            throw new CertificateException(unusable);
        }
    }

    private static SSLContext trusting(X509TrustManager manager) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {manager}, null);
            return context;
        } catch (GeneralSecurityException unusable) {
            throw new IllegalStateException("the JDK's TLS settings are unusable", unusable);
        }
    }
}
