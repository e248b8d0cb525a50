# test_scsi_disks.py runs this directory inside a guest.
collect_ignore = ["guest"]
