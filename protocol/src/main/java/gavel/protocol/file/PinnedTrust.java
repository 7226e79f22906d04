package gavel.protocol.file;

import gavel.protocol.Roster;
import gavel.wire.Digest;
import java.net.Socket;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts a TLS peer if and only if its public key is pinned. The handshake proves that the peer holds that key, so
 * names, dates and issuers add nothing and are not read.
 */
public final class PinnedTrust extends X509ExtendedTrustManager {
    private final Set<Digest> pins;

    private PinnedTrust(Set<Digest> pins) {
        this.pins = pins;
    }

    public static PinnedTrust of(Roster.Member member) {
        return new PinnedTrust(Set.of(member.tlsPin()));
    }

    /** Trusts any member. Use {@link #pin} to learn which one it is. */
    public static PinnedTrust of(Roster roster) {
        return new PinnedTrust(
                roster.members().stream().map(Roster.Member::tlsPin).collect(Collectors.toUnmodifiableSet()));
    }

    /** The SHA-256 of the key's SubjectPublicKeyInfo, as curl's --pinnedpubkey takes it. */
    public static Digest pin(PublicKey key) {
        try {
            return Digest.fromBytes(MessageDigest.getInstance("SHA-256").digest(key.getEncoded()));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        if (chain.length == 0 || !pins.contains(pin(chain[0].getPublicKey()))) {
            throw new CertificateException("its TLS key is not the one in the cluster file");
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkServerTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkServerTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkServerTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkServerTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkServerTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }
}
