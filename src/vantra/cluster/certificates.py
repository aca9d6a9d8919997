"""The cluster's certificate authority and its node certificates."""

import ipaddress
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

AUTHORITY_LIFETIME = timedelta(days=30 * 365)
NODE_LIFETIME = timedelta(days=10 * 365)
MAX_CLOCK_ERROR = timedelta(days=2 * 365)
_NAME_PREFIX = "vantra "


class KeyPair(msgspec.Struct, frozen=True):
    certificate_pem: bytes
    key_pem: bytes


def create_authority(cluster_id: str) -> KeyPair:
    key = ec.generate_private_key(ec.SECP256R1())
    name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, _NAME_PREFIX + cluster_id)])
    key_usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    builder = (
        x509.CertificateBuilder(issuer_name=name, subject_name=name)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(key_usage, critical=True)
    )
    return _sign_certificate(builder, key, key, AUTHORITY_LIFETIME)


def get_cluster_id(authority_pem: bytes) -> str:
    """Return the `cluster_id` with which the authority was created."""
    names = x509.load_pem_x509_certificate(authority_pem).subject.get_attributes_for_oid(NameOID.COMMON_NAME)
    return "".join(str(name.value) for name in names).removeprefix(_NAME_PREFIX)


def get_expiry_time(certificate_pem: bytes) -> float:
    return x509.load_pem_x509_certificate(certificate_pem).not_valid_after_utc.timestamp()


def issue_node_certificate(authority: KeyPair, node_name: str, hosts: Sequence[str]) -> KeyPair:
    """Return a server and client certificate for `hosts` and for loopback."""
    issuer = x509.load_pem_x509_certificate(authority.certificate_pem)
    issuer_key = serialization.load_pem_private_key(authority.key_pem, password=None)
    if not isinstance(issuer_key, ec.EllipticCurvePrivateKey):
        raise ValueError(f"the authority's key must be an EC key, got {type(issuer_key).__name__}")
    # No common name: with etcd's user authentication on, its gateway rejects certificates that have one.
    name = x509.Name([x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, node_name)])
    all_hosts = dict.fromkeys([*hosts, "localhost", "127.0.0.1", "::1"])
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    builder = (
        x509.CertificateBuilder(issuer_name=issuer.subject, subject_name=name)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.SubjectAlternativeName(map(_convert_host, all_hosts)), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
    )
    return _sign_certificate(builder, ec.generate_private_key(ec.SECP256R1()), issuer_key, NODE_LIFETIME)


def list_certificate_hosts(certificate_pem: bytes) -> list[str]:
    """Return the names and addresses of a node's certificate. The first is the node's own host."""
    extensions = x509.load_pem_x509_certificate(certificate_pem).extensions
    return [str(name.value) for name in extensions.get_extension_for_class(x509.SubjectAlternativeName).value]


def is_issued_for_node(certificate_der: bytes, node_name: str, host: str) -> bool:
    certificate = x509.load_der_x509_certificate(certificate_der)
    units = certificate.subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    hosts = {str(name.value).lower() for name in names}
    return [unit.value for unit in units] == [node_name] and str(_convert_host(host).value).lower() in hosts


def _convert_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _sign_certificate(
    builder: x509.CertificateBuilder,
    key: ec.EllipticCurvePrivateKey,
    issuer_key: ec.EllipticCurvePrivateKey,
    lifetime: timedelta,
) -> KeyPair:
    now = datetime.now(UTC)
    issuer_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key())
    certificate = (
        builder.public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - MAX_CLOCK_ERROR)
        .not_valid_after(now + lifetime)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(issuer_identifier, critical=False)
        .sign(issuer_key, hashes.SHA256())
    )
    encoding = serialization.Encoding.PEM
    key_pem = key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    return KeyPair(certificate.public_bytes(encoding), key_pem)
