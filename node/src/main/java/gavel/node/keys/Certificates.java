package gavel.node.keys;

import gavel.node.net.TlsIdentity;
import gavel.protocol.Roster;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.nist.NISTObjectIdentifiers;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.Certificate;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.crypto.Signer;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.signers.DSADigestSigner;
import org.bouncycastle.crypto.signers.ECDSASigner;
import org.bouncycastle.crypto.signers.HMacDSAKCalculator;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.bc.BcContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Makes self-signed certificates. Gavel reads only their keys; the names and dates are for browsers and Prometheus. */
public final class Certificates {
    private static final Duration LIFETIME = Duration.ofDays(20 * 365);

    private Certificates() {}

    public static TlsIdentity generate(List<String> hosts, SecureRandom random) {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"), random);
            KeyPair pair = generator.generateKeyPair();
            X500Name name = new X500Name("CN=Gavel validator " + new BigInteger(64, random).toString(16));
            return issue(
                    pair,
                    name,
                    Instant.now().minus(Duration.ofDays(1)),
                    hosts.stream().distinct().map(Certificates::name).toList());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK cannot make a P-256 key", e);
        }
    }

    /**
     * The same key, under a certificate that also names the hosts of these endpoints. It is the same at every start, so
     * that a copy of it stays good though it is stored nowhere.
     */
    public static TlsIdentity naming(List<Roster.Endpoint> endpoints, TlsIdentity tls) {
        X509Certificate old = tls.x509();
        X509CertificateHolder parsed = new X509CertificateHolder(Certificate.getInstance(tls.certificate()));
        List<GeneralName> had =
                List.of(GeneralNames.fromExtensions(parsed.getExtensions(), Extension.subjectAlternativeName)
                        .getNames());
        List<GeneralName> wanted = Stream.concat(
                        had.stream(), endpoints.stream().map(endpoint -> name(endpoint.host())))
                .distinct()
                .toList();
        return had.containsAll(wanted)
                ? tls
                : issue(
                        new KeyPair(old.getPublicKey(), tls.key()),
                        parsed.getSubject(),
                        old.getNotBefore().toInstant(),
                        wanted);
    }

    private static GeneralName name(String host) {
        return new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }

    private static TlsIdentity issue(KeyPair pair, X500Name subject, Instant start, List<GeneralName> hosts) {
        try {
            GeneralNames names = new GeneralNames(hosts.toArray(GeneralName[]::new));
            // A browser refuses a second certificate with the issuer and serial number of one that it has seen.
            BigInteger serial =
                    new BigInteger(1, MessageDigest.getInstance("SHA-256").digest(names.getEncoded()), 0, 8);
            byte[] key = pair.getPrivate().getEncoded();
            byte[] certificate = new JcaX509v3CertificateBuilder(
                            subject,
                            serial,
                            Date.from(start),
                            Date.from(start.plus(LIFETIME)),
                            subject,
                            pair.getPublic())
                    .addExtension(Extension.subjectAlternativeName, false, names)
                    .build(new RepeatableSigner().build(PrivateKeyFactory.createKey(key)))
                    .getEncoded();
            return new TlsIdentity(key, certificate);
        } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
            throw new IllegalStateException("this JDK cannot make a P-256 certificate", e);
        }
    }

    /** ECDSA with SHA-256, whose nonce follows from the key and the message as RFC 6979 lays down. */
    private static final class RepeatableSigner extends BcContentSignerBuilder {
        RepeatableSigner() {
            super(
                    new AlgorithmIdentifier(X9ObjectIdentifiers.ecdsa_with_SHA256),
                    new AlgorithmIdentifier(NISTObjectIdentifiers.id_sha256));
        }

        @Override
        protected Signer createSigner(AlgorithmIdentifier signature, AlgorithmIdentifier digest) {
            return new DSADigestSigner(new ECDSASigner(new HMacDSAKCalculator(new SHA256Digest())), new SHA256Digest());
        }
    }
}
