"""Where bytes and facts are kept: immutable blobs, and a small transactional catalog."""
