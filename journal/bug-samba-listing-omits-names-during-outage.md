# `samba-listing-omits-names-during-outage` (open)

Found by a model that tested release 0.4.0 independently. While a set is down, the Samba gateway answers a listing with success and without the names whose inodes it
holds.

**Promise:** an outage only delays calls or fails them. docs/gateways.md says of the changes of other mounts that "A new listing has them". A mirroring SMB client takes
an omitted name for a removed one.

**Trigger:** two members of set 2 are down for longer than request_timeout (2 s here). The directory is on set 1, and one of its subdirectories on set 2. smbclient's `ls`
exits with 0 and omits that one. With --control, one member is down.

**Cause, from reading:** smbd skips an entry whose stat fails, here with ETIMEDOUT. The recipe in docs/gateways.md does not mention that.

**Proposed fix:** document it, and give the gateway's mount a client.toml whose request_timeout exceeds the clients' timeout, so that they fail first. The default of 5
min probably does so; it was not tried.

**Same mistake:** s3-listing-omits-keys-during-outage.

**Repeated:** 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
