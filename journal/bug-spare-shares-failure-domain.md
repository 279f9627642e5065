# The controller put two members into one failure domain

- **Found by:** A model that compared the documents independently (K52, contradiction 6).
- **How it showed:** The only spare was in another member's domain, and was taken. The loss of that domain could then lose acknowledged changes.
- **Cause:** A new domain was a preference.
- **Fix:** It is a requirement, unless the set already shares a domain, the administrator names the spare, or the set is being revived. The status says why a member is not replaced.
- **Cost and limits:** Such a set stays on two copies until a suitable spare is added.
- **Tests:** `spare-shares-failure-domain`.
