# A reload installed an expired leaf beside an old cross-signature

- **Found by:** an independent model-run test of the fixes of guards.
- **Symptom:** The chain in use had an expired certificate that clients ignore. A reload with an expired leaf succeeded, and no client could connect.
- **Cause:** The check compared the earliest expiries of the two chains, which were both the ignored certificate's.
- **Fix:** It checks each certificate, and exempts only those that the chain in use has byte for byte.
- **Cost:** The expiry metric still has the ignored certificate's date.
- **Test:** `an_expired_certificate_in_use_exempts_no_other_from_the_check_of_a_reload`.
